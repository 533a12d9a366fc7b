# A BMP station that reads slowly is disconnected

A model tester found it. Its cause, fix and tests are those of [the slow RTR client](slow-rtr-client-never-gets-view.md).

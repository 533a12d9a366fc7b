# A write error hid the peer's NOTIFICATION

A model tester found it. When BIRD sent Cease during a table transfer, the router logged a connection reset, and retained the customer's routes as after a restart.

**Cause.** BIRD's reset follows its NOTIFICATION. The writer saw the reset first and closed the session, so the reader never read the queued input.

**Fix.** A write that meets a reset only returns its error. The reader consumes the peer's last messages, and chooses the close reason.

**Test.** `TestWriteErrorDoesNotHideThePeersLastMessages` fails without the fix.

**Cost.** A reset session lasts until its queued input is read.

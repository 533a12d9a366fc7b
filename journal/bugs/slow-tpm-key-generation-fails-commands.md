# Commands failed with a TPM that generates keys slowly

Found by a model tester.

**Symptom.** With 7 s per RSA key, `federation certify` and `ca key-store` failed on every attempt.

**Cause.** Each process derives its key again, which counted against a signature's timeout of 5 s.

**Fix.** A command waits up to 3 minutes while the TPM generates a key. A CA does not, so that no emergency waits for it: its next attempt finds the key.

**Test.** `TestFirstSignatureWaitsForASlowKeyGenerationOfATPM`.

**Cost.** A command waits 3 minutes for a TPM that hangs during a generation.

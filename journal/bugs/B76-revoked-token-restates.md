# A revoked token's `restate` went on

**Found by** a tester of release 0.5, a model.

**How it showed.** 22 s after the revocation, it took a sealed invoice from 40 to 400, and returned the numbers.

**Cause.** A POST's token was last checked when its body had come.

**Fix.** A restatement asks again before each replay, each step in the ledger and its reply. A publication that has begun still ends. Where it had recorded a difference, invoices wait until another operator restates or abandons the span.

**Test.** `RestateAccessTest.revokingATokenEndsItsRestatement`.

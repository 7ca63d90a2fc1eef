# A tenant's token could not export that tenant

Found by the tester of connectors, a model.

**How it showed.** `export --tenant acme` exited 1 with acme's own token.

**Cause.** It asked for the windows' states under the name `-`.

**Fix.** On a 403 it asks under the name of `--tenant`.

**Cost.** None.

**Test.** `ReadsTest.aTenantsTokenLearnsThatItsWindowsAreSealed`.

# A tenant's token read another tenant's event in the refused list

**Found by** the tester of the operator's tools, a model.

**How it showed.** A collector's torn line began with one tenant's event and ran on into another's. The first tenant's token got the whole text.

**Cause.** Text that cannot be decoded is filed under the first `subject` in it, and was shown whole, with a cause that may quote it.

**Fix.** A token for one tenant gets the text, the cause and the attributes only if the text is one well-formed object, with no repeated key and one
`subject` at any depth. Otherwise it learns only that something was refused. Filing such text under no tenant was the first idea, but it would have left
the entries that are already stored exposed.

A second tester, a model, then posted a batch with one event's `ce-` headers, and read the others' events in Base64. So text is also withheld if its data is a
string, or if any string in it holds an event.

**Test.** `RefusalsTest.aTenantSeesNothingOfATornLineButThatItWasRefused`.

# hang-11: text that was not UTF-8 made messages invalid

**Found by.** Independent tests of the model connectors and of earlier leads, each run by a model.

**Symptom.** After a plug-in with a Latin-1 byte in its `version` was installed, no node joined. With such a byte in an error, the run never ended.
`GET /v1/runs?node=%ff` made peers drop messages.

**Cause.** The bytes went into protobuf `string` fields, which the receiver cannot parse.

**Fix.** Text is checked where it enters. The loader escapes a plug-in's versions, `ModelInstance` its field names and units, and the worker its
errors, which it also cuts to 8 KiB. A key or default text that is not UTF-8 is not stored. The router refuses such a query with 400, and such a path with 404.

**Rejected.** Refusing the plug-in: it works with `serial`, and the text is only a label. Replacing the bytes by U+FFFD would make two versions equal.

**Cost.** Such text appears as `M\xe4rz`, in result files too.

**Test.** `test_latin1_text_is_escaped`.

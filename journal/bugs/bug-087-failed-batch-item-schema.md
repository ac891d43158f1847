# A failed batch item violated the OpenAPI description

**Found by** a validation of replies against `/openapi.json`.

**Symptom.** The schema of a failed item's `id` required both a string and an object.

**Cause.** For an inlined field with a description, utoipa generates an `allOf` whose second part has the type
`object`.

**Fix.** The field is no longer marked as inline.

**Tests.** `documents::no_schema_of_the_openapi_description_requires_two_types` searches the whole
description. Before the fix it found this schema and no other.

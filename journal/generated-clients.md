# Generated clients

openapi-python-client omitted the variants of `DirectoryChange` ("duplicate models") and the ISO 20022
route. A batch result was `allOf [Outcome, object]`, for which typescript-fetch was reported to emit
code that does not compile; version 7.26 compiled it. Both generators duplicated the inlined arguments
of generic types.

Annotating each type would have to be repeated for every new variant. Instead one pass over the finished
description names the inlined schemas, so a new route needs nothing.

openapi-python-client supports no XML. The route therefore also lists `application/octet-stream` and
`text/xml`. The generator still warns that it "will not be generated", and generates it. Dropping
`application/xml` would silence that, but it is the documented type. `mutualTLS` stays for the same
reason, although openapi-generator logs that it does not know it.

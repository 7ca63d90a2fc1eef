# The sink gave its password to a server that psql refuses

**Found by** a tester of edges, a model.

**How it showed.** With `sslmode=require` and `~/.postgresql/root.crt`, psql refuses a server that this authority did not sign. The sink logged in.

**Cause.** The JDBC driver resembles libpq, and the manual promised psql's behaviour on that strength. So 37 ways to log in were tried with psql 15 beside the sink. These differed:

| Case | The sink | Now |
| --- | --- | --- |
| `require`, with `root.crt` | checked nothing | checks |
| `root.crl` revokes the server | logged in | refuses to start, since the driver reads no such list |
| `?ssl=true`, with `PGSSLMODE=prefer` | sent the password in plain text | requires TLS |
| `HOME` is not the account's home folder | found neither `.pgpass` nor certificates | goes by `HOME` |
| `~/.postgresql/postgresql.key` | looked only for `postgresql.pk8` | takes either |
| An elliptic-curve key | took it for RSA | goes by the certificate |
| A key that is encrypted, or in PKCS #1 | failed with no cause | names the command that converts it |
| Several hosts, with `.pgpass` | looked for a line that names all of them | tries each with its own |
| `?passfile=` | refused it | takes it |
| An empty user or password in the URL | sent it | takes the variable's |
| `+` in the database's name | read a space | reads a plus |

**Left as it is.** Under `prefer` with a `root.crt` that does not match, psql tries again in plain text, and the sink stays encrypted but unchecked. Neither stops an impostor.
The sink also reads a `.pgpass` that others may read, which psql passes over.

**Cost.** Whoever has a `root.crt` for another server, or a `root.crl`, is now refused.

**Test.** `SinkLoginTest`. Each case also asserts what psql does, so a wrong belief about libpq fails it.

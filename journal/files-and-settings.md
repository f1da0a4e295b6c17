# What `check` calls good must work

Keys and passwords are read by one function that ignores how an editor saved them. Whatever loads but could not work is an *objection*, which `check`, `doctor` and `init` report. `reload` lets no new one in.
An application can have two keys, and the library reads its files again when it connects.

## The problem

`allow = []` admitted everyone. A key with CRLF or a byte order mark, and an expired certificate, passed `check` and failed later. `reload` said that nothing had changed as it took up a new certificate.
`check` accepted a `suspect_after_ms` of 5000.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| `allow = []` | Refused, as is `monitors = []`. | "Nobody" is what it seems to say. But a file that has it admits everyone today, so an upgrade would silently shut all peers out. |
| A key with CRLF or a byte order mark | The same key as a clean file. Only ASCII text is normalised, so a binary key keeps its bytes. | Refusing it would make people find an editor's setting for no gain. UTF-16 is refused by name. |
| An expired certificate at a start | The gateway starts. | A restart after a crash would otherwise fail for the sake of one application. |
| An objection at a reload | Refused only if the running configuration has not got the same one. | An expired certificate would otherwise block every other change. |
| Timers that cannot meet 3 s | An objection, unless `failover.max_stall_ms` allows them. | Refusing them in `run` would stop a gateway at its upgrade. |
| Which of two keys an application has | The library gives a digest of its key as TLS's server name. | A second PSK identity is refused by a gateway of the former version, so the library would have to try both. That gateway ignores a server name. |
| Readiness for systemd | Once the sockets are open. | "Once it serves" can wait for a mate for ever, and a standby never serves. |
| bird's router id with IPv6 | A CRC of the whole management address. | Its last four bytes are often the same on both machines. |

A wrong guess: `SSL_get_servername()` is still empty when OpenSSL asks for the pre-shared key, so the spare key was never chosen. The callback now reads the raw extension.

## Re-saved files

Each kind of file was saved again in the ways that editors and other systems do, and read by the real commands.

| file | forms | read alike | refused with the cause | misread |
| --- | --- | --- | --- | --- |
| the pair's key, an application's key, a password | 10 each | 9 | the empty file | 0 |
| an authority, a certificate, a private key | 11 each | 9 | the empty file, and CR alone as the line end | 0 |
| `hitless.toml` | 29 | 12 | 17, none of them valid | 0 |

Only etcd 3.4 could be run here. The step for `etcdutl` is untried.

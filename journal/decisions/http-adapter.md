# Strictness of the HTTP adapter

## Problem

The defaults of `net/http` and `encoding/json` are lenient, and in a lock service leniency removes conditions or changes
the file that a request names.

| Default | Consequence | Choice |
|---|---|---|
| `ServeMux` cleans paths and redirects | `PUT /v1/files/$unset/x` followed with `curl -L` writes `/x` | A table of 26 routes with prefix matching |
| `encoding/json` lets a repeated key win and matches names in any letter case | A second `"conditions": []` removes the first | `sigs.k8s.io/json`. `encoding/json/v2` needs a build flag in Go 1.26, and its module declares itself unstable |
| `URL.Query` drops what it cannot parse | `?lock=/l;sequencer=1` is an unfenced write | `url.ParseQuery`, with a list of parameters for each route |
| A body on `DELETE` is ignored | `curl -X DELETE -d sequencer=1` is an unfenced delete | 400 |
| `http.CrossOriginProtection` permits every `GET`, and any same-origin request | A page can probe for files, and after DNS rebinding it can read and write them | Check `Sec-Fetch-Site` and `Origin` on all methods, and `Host` on loopback |

## Failed attempt

To keep a 2 MiB body of `{},{},...` from becoming 600,000 structs, the arrays of a transaction were first decoded into Go
arrays of 129 elements, whose excess the decoder skips. A 1.8 MB body still allocated 18 MB under the race detector, above
the test's bound of 8 times the body. The arrays are now read as a stream that stops at the limit.

## Request IDs of the command line and the Python client

A session-form ID costs a one-shot command three commits (create, mutate, close), and a user cannot repeat it. `put` and
`rm` therefore use a random key and print it after an unknown outcome. Its result is stored for 24 hours: a 3-byte file and
its result were charged 203 bytes. Bulk commands use the session form. Python has only keys.

# webdav-tells-nickname

State: fixed. Rank 3. Harm: exposure.

WebDAV's `If` field told a site the member's nickname for it.

**Found by.** An independent test of privacy, by a model.

**How it showed.** A `PUT` that named a locked file under a nickname arrived unchanged by SOCKS, the HTTP proxy and `CONNECT`.

**Cause.** Only six fields were edited, each as one address.

**Fix.** `Visit.OtherField` puts the link in the place of this visit's nickname in any other field. It leaves out the five fields that repeat what the site said, such as `Cookie`, where a site could plant guesses.

**Tried and failed.** Replacing every nickname was not done, since it would bring [page-guesses-nicknames](page-guesses-nicknames.md) back in every field.

**Elsewhere.** `Link`, `Content-Location` and `Alt-Used` are covered. Bodies, such as that of `REPORT`, are never changed, and nor is a request's first line inside a stream. A program that writes the nickname there still tells it.

**Cost.** None.

**Test.** `discreet.TestStreamsNameTheLinkAndKeepEveryOtherByte` and `proxy.TestASiteHearsItsLinkAndNoNickname`, which both fail on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.

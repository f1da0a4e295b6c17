module echo

go 1.19

require github.com/ishidawataru/sctp v0.0.0

replace github.com/ishidawataru/sctp => /usr/share/gocode/src/github.com/ishidawataru/sctp

module obedient

go 1.19

require (
	fork.invalid/sctp v0.0.0
	github.com/ishidawataru/sctp v0.0.0
)

replace fork.invalid/sctp => ./fork

replace github.com/ishidawataru/sctp => /usr/share/gocode/src/github.com/ishidawataru/sctp

# Makes hitless@.service of hitless.service. An instance runs the pair of its name, as `hitless init --instance` writes it.
s|^Description=.*|& for %i|
s|^ExecStart=|Environment=HITLESS_CONFIG=/etc/hitless/%i/hitless.toml\n&|
s|^StateDirectory=hitless$|&@%i|
s|^RuntimeDirectory=hitless$|&@%i|

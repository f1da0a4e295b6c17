module hitless.invalid/go

go 1.16

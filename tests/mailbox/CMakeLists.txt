if(NOT TARGET hitless_mailbox)  # Until sctp is a layer.
  return()
endif()

hitless_unit_tests(mailbox hitless_client_core)

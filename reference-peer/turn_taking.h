// Makes libusrsctp's threads take turns with ours, without changing the library.
//
// Version 0.9.5 corrupts its heap if an association ends while another thread is sending on it: the message comes back
// in a notification that points at the freed association. The library has no way to run its own sockets on the
// caller's thread. But its threads block only in recvmsg and nanosleep, so this program defines those two, and a
// library thread holds the turn whenever it is outside them.
#pragma once

#include <mutex>

namespace hitless::peer {

// Call it on the main thread, before the library starts its own.
void MakeOtherThreadsTake(std::mutex& turn);

// Whether the caller is a library thread that holds the turn.
bool LibraryThreadHasTurn();

}  // namespace hitless::peer

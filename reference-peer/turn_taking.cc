#include "turn_taking.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

namespace hitless::peer {
namespace {

std::mutex* shared_turn = nullptr;
thread_local bool is_main_thread = false;
thread_local bool has_turn = false;

template <typename... Arguments>
long BlockOutOfTurn(long system_call, Arguments... arguments) {
  if (has_turn) shared_turn->unlock();
  const long result = syscall(system_call, arguments...);
  has_turn = shared_turn != nullptr && !is_main_thread;
  if (has_turn) shared_turn->lock();
  return result;
}

}  // namespace

void MakeOtherThreadsTake(std::mutex& turn) {
  is_main_thread = true;
  shared_turn = &turn;
}

bool LibraryThreadHasTurn() { return has_turn; }

}  // namespace hitless::peer

extern "C" ssize_t recvmsg(int socket, msghdr* message, int flags) {
  return hitless::peer::BlockOutOfTurn(SYS_recvmsg, long{socket}, message, long{flags});
}

extern "C" int nanosleep(const timespec* duration, timespec* remaining) {
  return static_cast<int>(hitless::peer::BlockOutOfTurn(SYS_nanosleep, duration, remaining));
}

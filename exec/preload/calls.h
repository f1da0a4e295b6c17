#pragma once

#include "preload/handles.h"
#include "preload/jumps.h"

// The socket calls of RFC 6458, for a socket that is known to be ours.
namespace hitless::exec {

// calls.cc
Result OpenSocket(int family, int type);
Result Bind(const Handle& handle, const sockaddr* address, socklen_t size);
Result Accept(const Handle& handle, sockaddr* address, socklen_t* size, int flags);
Result ConnectTo(const Handle& handle, std::span<const std::byte> addresses, sctp_assoc_t& id);
Result Connect(const Handle& handle, const sockaddr* address, socklen_t size);
Result Name(const Handle& handle, bool peers, sockaddr* address, socklen_t* size);
Result GetOption(const Handle& handle, int level, int name, void* value, socklen_t* size);
Result SetOption(const Handle& handle, int level, int name, const void* value, socklen_t size);
Result Close(const Handle& handle);
// Around any other call that closes the descriptor. They leave errno as it is.
void BeforeClose(const Handle& handle);
void AfterClose(const Handle& handle);
auto Closing(int descriptor, const auto& call) {
  const std::optional<Handle> handle = Find(descriptor);
  if (handle) BeforeClose(*handle);
  const auto result = call();
  if (handle) AfterClose(*handle);
  return result;
}
void CopyAddress(const SocketAddress& from, void* to, socklen_t* size);
void PlugIfAsked(const Handle& handle, const Reply& reply);

// receive.cc
// With `leaves_error`, the socket keeps its error for the next call, and stays readable.
Result Receive(const Handle& handle, msghdr& message, int flags, bool leaves_error = false);
// Waits for the socket's next record, and leaves it there. Returns zero at the end.
Result AwaitRecord(const Handle& handle, int flags = 0);
Result NextSize(const Handle& handle);  // FIONREAD

// work.cc: whether this thread has read a message, and has not come back to wait for the next.
void BeginWork();
bool IsAtWork();
void EndWork();
std::atomic<Work>* PassWorkOn();  // It lasts until the caller clears that entry. Null if there is none.
void NoteRead(uint64_t serial);   // It has had the whole of that message.
void ForgetWorkBeforeExec();
// Before this process reads or sends, so that the sidecar will notice if it dies.
void Join();
void NoteClose();
// Whether this process has made a socket, read or sent, and has not only inherited its sockets.
void NoteUse();
bool HasUsedSockets();
bool IsUserOrItsFork();  // with no exec since

// send.cc
Result Send(const Handle& handle, const msghdr& message, int flags);

// Only its holder may take records from the socket.
class ReadingLock {
 public:
  explicit ReadingLock(SocketSlot& slot) : mutex_(slot.reading) {
    // A reader that died left at worst a record that will be read again.
    if (pthread_mutex_lock(&mutex_) == EOWNERDEAD) pthread_mutex_consistent(&mutex_);
  }
  ReadingLock(const ReadingLock&) = delete;
  ~ReadingLock() { pthread_mutex_unlock(&mutex_); }

 private:
  DeferredSignals deferred_;  // A handler that jumped away, or read too, would find the lock taken for ever.
  pthread_mutex_t& mutex_;
};

}  // namespace hitless::exec

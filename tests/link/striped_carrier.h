#pragma once

#include <sys/epoll.h>

#include <cstring>
#include <vector>

#include "host/streams/carrier.h"

namespace hitless::host {

// One stream dealt in pieces to several TCP connections in turn, so that a loss halves only one of their windows.
class StripedCarrier final : public Carrier {
 public:
  explicit StripedCarrier(std::vector<FileDescriptor> sockets) : readable_(epoll_create1(EPOLL_CLOEXEC)) {
    for (FileDescriptor& socket : sockets) stripes_.push_back(std::make_unique<SocketCarrier>(std::move(socket)));
    WatchStripe(EPOLL_CTL_ADD);
  }

  Received Receive(std::span<uint8_t> space) override {
    const Received received = stripes_[read_ / kPiece % stripes_.size()]->Receive(space.first(kPiece - read_ % kPiece));
    if ((read_ + received.bytes.size()) / kPiece == read_ / kPiece) {
      read_ += received.bytes.size();
      return received;
    }
    WatchStripe(EPOLL_CTL_DEL);
    read_ += received.bytes.size();
    WatchStripe(EPOLL_CTL_ADD);
    return received;
  }

  std::optional<size_t> Send(std::span<iovec> parts) override {
    const size_t before = written_;
    for (iovec& part : parts) {
      while (part.iov_len > 0) {
        iovec piece = {part.iov_base, std::min(part.iov_len, kPiece - written_ % kPiece)};
        const std::optional<size_t> taken = stripes_[written_ / kPiece % stripes_.size()]->Send({&piece, 1});
        if (!taken) return std::nullopt;
        written_ += *taken;
        if (*taken < piece.iov_len) return written_ - before;
        part = {static_cast<uint8_t*>(part.iov_base) + *taken, part.iov_len - *taken};
      }
    }
    return written_ - before;
  }

  size_t Unread() const override { return 0; }
  void ShutDown() override { stripes_.front()->ShutDown(); }
  int descriptor() const override { return readable_.get(); }

 private:
  static constexpr size_t kPiece = 2 * 1448;

  void WatchStripe(int operation) {
    epoll_event event = {.events = EPOLLIN};
    epoll_ctl(readable_.get(), operation, stripes_[read_ / kPiece % stripes_.size()]->descriptor(), &event);
  }

  FileDescriptor readable_;
  std::vector<std::unique_ptr<SocketCarrier>> stripes_;
  size_t read_ = 0;
  size_t written_ = 0;
};

}  // namespace hitless::host

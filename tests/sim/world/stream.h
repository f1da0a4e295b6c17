#pragma once

#include <deque>
#include <memory>

#include "base/bytes.h"
#include "world/fabric.h"

namespace hitless::sim {

// One end of a TCP connection. Bytes arrive in order but in any pieces; loss and cuts show as delay.
class StreamEnd : public std::enable_shared_from_this<StreamEnd> {
 public:
  struct Reader {
    std::function<void(Bytes)> on_bytes;
    Action on_closed;
  };

  // The ends at path.from and at path.to.
  static std::array<std::shared_ptr<StreamEnd>, 2> Connect(Run& run, Fabric& fabric, const Path& path);
  StreamEnd(Run& run, Fabric& fabric, const Path& path) : run_(run), fabric_(fabric), path_(path) {}

  void SetReader(Reader reader) { reader_ = std::move(reader); }
  void Write(ByteView bytes);
  size_t backlog() const { return unsent_ > kKernelBuffer ? unsent_ - kKernelBuffer : 0; }
  Wire wire() const { return path_.wire; }

  // The other end gets what the kernel had taken, then the news.
  void Close();
  // The other end learns of it only when it next writes and this machine is there to refuse.
  void Vanish();
  // Both ends are told, and what was on its way is lost.
  void Reset();

 private:
  static constexpr size_t kKernelBuffer = 64 * kKiB;

  void PumpAfter(Duration delay);
  void Pump();
  Bytes TakePiece();
  void Disconnect();

  Run& run_;
  Fabric& fabric_;
  Path path_;
  std::weak_ptr<StreamEnd> other_;
  Reader reader_;
  std::deque<Bytes> outgoing_;
  size_t unsent_ = 0;
  bool open_ = true;
  bool closing_ = false;
  bool pumping_ = false;
};

}  // namespace hitless::sim

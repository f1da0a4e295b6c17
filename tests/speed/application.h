#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/core.h"
#include "peers.h"

namespace hitless::speed {

// An application on the real library. It commits what it has received, its sends and a checkpoint together.
// A worker also commits a checkpoint for each association that it has touched.
class Application final : client::Transport, Random {
 public:
  Application(size_t associations, Traffic& inbound, bool is_worker, uint64_t seed)
      : inbound_(inbound), is_worker_(is_worker), generator_(seed), ids_(associations) {}

  size_t associations() const { return indices_.size(); }
  bool Has(const Traffic::Message& message) const { return ids_[message.association] != 0; }
  void Offer(const Traffic::Message& message) { waiting_.push_back(message); }

  void Work(Instant now, bool reads) {
    for (const size_t endpoint : std::exchange(dialled_, {})) core_.OnConnected(now, endpoint);
    for (size_t endpoint = 0; endpoint < from_gateway.size(); ++endpoint) {
      if (!from_gateway[endpoint].empty()) core_.OnBytes(now, endpoint, from_gateway[endpoint]);
      from_gateway[endpoint].clear();
    }
    core_.Recycle(events_);
    events_.clear();
    if (reads) core_.Receive(events_, mailbox::frame::kMaxSendsInCommit / 2);
    for (const client::Event& event : events_) OnEvent(event);
    if (!progress_.empty() || !waiting_.empty()) Commit();
    core_.Flush(now);
  }

  std::array<Bytes, 2> to_gateway;  // by side
  std::array<Bytes, 2> from_gateway;

 private:
  void OnEvent(const client::Event& event) {
    if (event.sequence != 0 && event.association() != 0) Touch(event.association());
    if (const auto* up = event.As<client::Up>()) {
      ids_.at(indices_[up->association] = up->peer_port - kFirstPeerPort) = up->association;
    } else if (const auto* message = event.As<client::Message>()) {
      inbound_.Check(indices_.at(message->association), message->stream, message->payload);
    }
  }

  void Touch(client::Association id) { progress_.push_back({id, UINT64_MAX, ByteView(checkpoint_).first(40)}); }

  void Commit() {
    size_t size = 0;
    for (const Traffic::Message& message : waiting_) size += message.size;
    payloads_.resize(size);
    sends_.clear();
    uint8_t* payload = payloads_.data();
    for (const Traffic::Message& message : waiting_) {
      message.Write(payload);
      sends_.push_back({ids_[message.association], {payload, message.size}, message.stream});
      payload += message.size;
      Touch(ids_[message.association]);
    }
    waiting_.clear();
    HITLESS_ASSERT(is_worker_ ? core_.CommitProgress(progress_, sends_, checkpoint_)
                              : core_.Commit(sends_, checkpoint_));
    progress_.clear();
  }

  void Dial(size_t endpoint) override { dialled_.push_back(endpoint); }
  void Write(size_t endpoint, ByteView bytes) override { Append(to_gateway[endpoint], bytes); }
  void HangUp(size_t) override { HITLESS_ASSERT(false); }
  uint64_t Next() override { return generator_(); }

  Traffic& inbound_;
  const bool is_worker_;
  std::mt19937_64 generator_;
  std::vector<size_t> dialled_;
  client::Core core_{
      {.application = "bench", .endpoints = {"a", "b"}, .auto_commit = false, .worker = is_worker_, .pair = "bench"},
      *this,
      *this};
  std::vector<client::Association> ids_;
  absl::flat_hash_map<client::Association, uint32_t> indices_;
  std::vector<client::Event> events_;
  std::vector<Traffic::Message> waiting_;
  std::vector<client::Outgoing> sends_;
  std::vector<client::Progress> progress_;
  Bytes payloads_;
  const Bytes checkpoint_ = Bytes(64);
};

}  // namespace hitless::speed

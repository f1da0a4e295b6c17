// Plays the clients and the servers of examples/relay.cc from a gateway of its own, and checks every message.
//
//   relay_load SOCKET CLIENTS SERVERS REQUESTS_PER_SECOND OPEN SEED
//
// The servers answer only while over OPEN requests wait, and then any of those. It prints "holding" when so many do.
// Each byte of input begins a period with a worst delay of its own.
// When the input ends, the clients stop and the servers answer the rest. It then prints its findings as JSON.
#include <fmt/ranges.h>
#include <hitless/client.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <random>
#include <set>
#include <utility>

namespace {

using namespace hitless::client;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint16_t kClientPort = 2905;
constexpr uint16_t kServerPort = 3868;

struct Header {
  uint64_t id = 0;  // Each client counts from zero, so the relay must replace it.
  uint64_t serial = 0;
};

std::vector<uint8_t> PayloadOf(Header header, bool is_answer) {
  std::vector<uint8_t> payload(100 + header.serial % 200, static_cast<uint8_t>(header.serial + (is_answer ? 1 : 0)));
  std::memcpy(payload.data(), &header, sizeof header);
  return payload;
}

class Load {
 public:
  Load(Client& client, uint64_t seed) : client_(client), random_(seed) {}

  void Connect(size_t clients, size_t servers) {
    while (!is_owner_) Receive();
    for (size_t asked = 0; clients_.size() + servers_.size() < clients + servers; Receive()) {
      for (; asked < std::min(clients + servers, clients_.size() + servers_.size() + 50); ++asked)
        Dial(asked < servers ? kServerPort : kClientPort);
    }
    next_ids_.resize(clients);
    for (const auto end = Clock::now() + 500ms; Clock::now() < end;) Receive();  // The workers learn of the servers.
  }

  void Run(double rate, size_t open) {
    const auto start = Clock::now();
    bool is_holding = false;
    for (; ReadInput(); Receive()) {
      seconds_ = std::chrono::duration<double>(Clock::now() - start).count();
      while (static_cast<double>(requests_.size()) < seconds_ * rate) Ask();
      if (held_.size() > open && !std::exchange(is_holding, true)) fmt::print("holding\n");
      std::fflush(stdout);
      while (held_.size() > open) Answer();
    }
    for (auto heard = Clock::now(); Clock::now() < heard + (answered_ < requests_.size() ? 10s : 1s);) {
      for (int count = 0; count < 30 && !held_.empty(); ++count) Answer();
      if (Receive()) heard = Clock::now();
    }
  }

  void Report() {
    std::ranges::sort(delays_ms_);
    fmt::print(R"({{"requests": {}, "per_second": {:.0f}, "answered": {}, "repeated": {}, "wrong": {}, "downs": {}, )"
               R"("p50_ms": {:.1f}, "p99_ms": {:.1f}, "worst_ms": [{:.0f}]}})"
               "\n",
               requests_.size(), static_cast<double>(requests_.size()) / seconds_, answered_, repeated_, wrong_, downs_,
               delays_ms_.at(delays_ms_.size() / 2), delays_ms_.at(delays_ms_.size() * 99 / 100),
               fmt::join(worst_ms_, ", "));
  }

 private:
  enum class Stage : uint8_t { kAsked, kAtServer, kAnswered };
  struct Request {
    Association client = 0;
    uint64_t id = 0;
    Clock::time_point sent_at;  // on its present leg
    Stage stage = Stage::kAsked;
  };

  bool ReadInput() {
    pollfd input{0, POLLIN, 0};
    if (poll(&input, 1, 0) == 0) return true;
    worst_ms_.push_back(0);
    char byte = 0;
    return read(0, &byte, 1) == 1;
  }

  void Dial(uint16_t port) { std::ignore = client_.Connect({{"192.0.2.1"}, port}, /*context=*/port); }

  void Send(Association association, Header header, bool is_answer) {
    requests_[header.serial].sent_at = Clock::now();
    if (!client_.Send({association, PayloadOf(header, is_answer)}, 10s)) ++wrong_;
  }

  // A few clients are far busier than the rest.
  void Ask() {
    const double draw = std::pow(std::uniform_real_distribution()(random_), 3);
    const auto index = static_cast<size_t>(draw * static_cast<double>(clients_.size()));
    requests_.push_back({clients_[index], next_ids_[index]++, {}});
    Send(clients_[index], {requests_.back().id, requests_.size() - 1}, /*is_answer=*/false);
  }

  void Answer() {
    std::swap(held_[random_() % held_.size()], held_.back());
    Send(held_.back().first, held_.back().second, /*is_answer=*/true);
    held_.pop_back();
  }

  bool Receive() {
    client_.Receive(events_, 1ms, 8192);
    for (const Event& event : events_) {
      if (const auto* message = event.As<Message>()) Check(*message);
      if (const auto* refusal = event.As<Answered>()) Dial(static_cast<uint16_t>(refusal->context));
      if (const auto* up = event.As<Up>(); up && up->context == kServerPort) servers_.insert(up->association);
      if (const auto* up = event.As<Up>(); up && up->context == kClientPort) clients_.push_back(up->association);
      if (event.As<Down>()) ++downs_;
      if (event.As<Resumed>()) is_owner_ = true;
    }
    return !events_.empty();
  }

  void Check(const Message& message) {
    Header header{.serial = UINT64_MAX};
    std::memcpy(&header, message.payload.data(), std::min(sizeof header, message.payload.size()));
    const bool is_answer = !servers_.contains(message.association);
    Request* const request = header.serial < requests_.size() ? &requests_[header.serial] : nullptr;
    if (request == nullptr || message.payload != PayloadOf(header, is_answer) ||
        (is_answer && (request->client != message.association || request->id != header.id))) {
      ++wrong_;
    } else if (request->stage != (is_answer ? Stage::kAtServer : Stage::kAsked)) {
      ++repeated_;
    } else {
      request->stage = is_answer ? Stage::kAnswered : Stage::kAtServer;
      delays_ms_.push_back(std::chrono::duration<float, std::milli>(Clock::now() - request->sent_at).count());
      worst_ms_.back() = std::max(worst_ms_.back(), delays_ms_.back());
      answered_ += is_answer ? 1 : 0;
      if (!is_answer) held_.emplace_back(message.association, header);
    }
  }

  Client& client_;
  std::mt19937_64 random_;
  std::vector<Event> events_;
  bool is_owner_ = false;
  std::vector<Association> clients_;
  std::vector<uint64_t> next_ids_;
  std::set<Association> servers_;
  std::vector<Request> requests_;  // by serial number
  std::vector<std::pair<Association, Header>> held_;
  std::vector<float> delays_ms_;  // of each leg through the relay
  std::vector<float> worst_ms_{0};
  double seconds_ = 0;
  size_t answered_ = 0;
  size_t repeated_ = 0;
  size_t wrong_ = 0;
  size_t downs_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 7) return 2;
  std::string error;
  const std::unique_ptr<Client> client =
      Client::Open({.application = "load", .endpoints = {argv[1]}, .pair = "far"}, error);
  Load load(*client, std::stoul(argv[6]));
  load.Connect(std::stoul(argv[2]), std::stoul(argv[3]));
  load.Run(std::stod(argv[4]), std::stoul(argv[5]));
  load.Report();
}

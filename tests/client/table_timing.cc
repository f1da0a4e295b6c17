// Times the table through the C++ interface or the C one, and checks what comes back. See measure_table.py.
//
//   table_timing c|c++ SOCKET ENTRIES VALUE_SIZE PER_COMMIT
#include <fmt/core.h>
#include <hitless/client.h>
#include <hitless/hitless.h>

#include <cstring>
#include <functional>

namespace {

using namespace hitless::client;
using Visitor = std::function<void(const Entry&)>;

void Demand(bool condition) {
  if (!condition) std::abort();
}

class ThroughCpp {
 public:
  ThroughCpp(const char* socket, const Visitor& visit) {
    std::string error;
    client_ = Client::Open({.application = "app", .endpoints = {socket}, .auto_commit = false}, error);
    std::vector<Event> events;
    while (!client_->Receive(events, kForever, 1) || !events[0].As<Resumed>()) continue;
    for (const Entry& entry : events[0].As<Resumed>()->table) visit(entry);
  }

  void Add(const Entry& entry) { changes_.Add(entry); }
  void Commit() {
    Demand(client_->Commit({}, std::nullopt, kForever, changes_).status == Status::kOk);
    changes_.clear();
  }
  void Finish() { Demand(client_->Finish(kForever) == Status::kOk); }

 private:
  std::unique_ptr<Client> client_;
  Entries changes_;
};

class ThroughC {
 public:
  ThroughC(const char* socket, const Visitor& visit) {
    const hitless_options options{.size = sizeof options,
                                  .application = "app",
                                  .endpoints = &socket,
                                  .endpoint_count = 1,
                                  .flags = HITLESS_MANUAL_COMMIT};
    client_.reset(hitless_open(&options, nullptr, 0));
    while (hitless_receive(client_.get(), 1, -1) == 0 || hitless_event_at(client_.get(), 0)->type != HITLESS_RESUMED)
      continue;
    hitless_entries table = hitless_event_at(client_.get(), 0)->entries;
    for (hitless_entry entry; hitless_take_entry(&table, &entry) != 0;) {
      visit({entry.association,
             {static_cast<const uint8_t*>(entry.key), entry.key_size},
             std::span(static_cast<const uint8_t*>(entry.value), entry.value_size)});
    }
  }

  void Add(const Entry& entry) {
    const auto value = entry.value.value_or(std::span<const uint8_t>());
    const hitless_entry flat{entry.association, entry.key.data(), entry.key.size(), value.data(), value.size()};
    size_ += hitless_pack_entry(&packed_[size_], packed_.size() - size_, &flat);
  }
  void Commit() {
    Demand(hitless_commit_changes(client_.get(), nullptr, 0, nullptr, 0, {packed_.data(), size_}, -1, nullptr) ==
           HITLESS_OK);
    size_ = 0;
  }
  void Finish() { Demand(hitless_finish(client_.get(), -1) == HITLESS_OK); }

 private:
  std::unique_ptr<hitless_client, decltype(&hitless_close)> client_{nullptr, hitless_close};
  std::vector<uint8_t> packed_ = std::vector<uint8_t>(kMaxBytesOfChanges);
  size_t size_ = 0;
};

void PrintSecondsOf(auto&& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  fmt::print("{} ", std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
}

template <typename Interface>
void Measure(const char* socket, uint64_t entries, size_t size, uint64_t per_commit) {
  const std::vector<uint8_t> value(size, 'v');
  std::optional<Interface> instance;
  const auto resume = [&](uint64_t expected) {
    uint64_t count = 0;
    instance.emplace(socket, [&](const Entry& entry) {
      Demand(entry.key.size() == sizeof count && std::memcmp(entry.key.data(), &count, sizeof count) == 0 &&
             entry.value && entry.value->size() == size && std::memcmp(entry.value->data(), value.data(), size) == 0);
      ++count;
    });
    Demand(count == expected);
  };
  const auto change_all = [&](std::optional<std::span<const uint8_t>> to) {
    for (uint64_t index = 0; index < entries; ++index) {
      const uint64_t key = to ? index : index * 611'953 % entries;  // Deletions are scattered, by a prime.
      instance->Add({1, {reinterpret_cast<const uint8_t*>(&key), sizeof key}, to});
      if ((index + 1) % per_commit == 0 || index + 1 == entries) instance->Commit();
    }
    instance->Finish();
  };
  resume(0);
  PrintSecondsOf([&] { change_all(value); });
  PrintSecondsOf([&] { resume(entries); });
  PrintSecondsOf([&] { change_all(std::nullopt); });
  resume(0);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 6) return 2;
  const auto measure = std::string_view(argv[1]) == "c" ? Measure<ThroughC> : Measure<ThroughCpp>;
  measure(argv[2], std::stoul(argv[3]), std::stoul(argv[4]), std::stoul(argv[5]));
}

#include "servers.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>

#include "host/arbiter/store.h"
#include "host/system/secure_random.h"

namespace hitless::host::arbiter {
namespace {

// Etcd's gateway refuses a client certificate that has a common name, once users are switched on.
constexpr char kMakeCertificates[] = R"(
  new='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
  for ca in ca stranger; do $new -subj /CN=$ca -keyout $ca.key -out $ca.pem; done
  for end in server client; do
    $new -subj /O=$end -CA ca.pem -CAkey ca.key -addext subjectAltName=IP:{} -keyout $end.key -out $end.pem
  done)";

void KeepOnlyLastCore() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  for (int core = 0; CPU_COUNT(&cores) > 1; ++core) CPU_CLR(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace

Server::Server() {
  const uint64_t draw = RandomNumber();
  folder_ = fmt::format("{}arbiter-{:x}", testing::TempDir(), draw);
  host_ = fmt::format("127.{}.{}.{}", draw % 250 + 1, draw / 250 % 250, draw / 62500 % 250 + 1);
  std::filesystem::create_directories(folder_);
}

Server::~Server() { std::filesystem::remove_all(folder_); }

Config Server::ConfigFor(const std::string& pair) const {
  return {.pair = pair, .machines = {{{"east", "203.0.113.1:7412"}, {"west", "203.0.113.2:7412"}}}};
}

void Server::Run(const std::string& script) const {
  const std::string command =
      fmt::format("cd {} && (set -e; {}\n) >output 2>&1 || ! cat output", folder_.string(), script);
  if (std::system(command.c_str()) != 0) throw std::runtime_error("failed: " + script);
}

ServerConfig Embedded::Settings() const {
  return {.listen = host_ + ":7413", .data = folder_ / "data", .shared_key = Bytes(32, 1)};
}

absl::StatusOr<std::unique_ptr<EmbeddedServer>> Embedded::Open(const ServerConfig& settings) {
  return EmbeddedServer::Open(settings, *this);
}

void Embedded::Start(const ServerConfig& settings) {
  stop_ = FileDescriptor(eventfd(0, 0));
  thread_ = std::thread([this, server = Must(Open(settings))] { EXPECT_TRUE(server->Run(stop_.get()).ok()); });
}

void Embedded::Kill() {
  if (!thread_.joinable()) return;
  eventfd_write(stop_.get(), 1);
  thread_.join();
}

void Embedded::RestoreFromCopy() {
  Kill();
  ServerConfig settings = Settings();
  settings.new_identity = true;
  Start(settings);
}

Config Embedded::ConfigFor(const std::string& pair) const {
  Config config = Server::ConfigFor(pair);
  config.endpoints = {Settings().listen};
  config.keys = {Settings().shared_key};
  return config;
}

Etcd::Etcd(size_t members, bool tls, std::string timers) : tls_(tls), timers_(std::move(timers)), members_(members) {
  if (tls) Run(fmt::format(kMakeCertificates, host_));
}

std::string Etcd::ClientUrl(size_t member) const {
  return fmt::format("{}://{}:{}", tls_ ? "https" : "http", host_, 12379 + 10 * member);
}

std::string Etcd::Membership(size_t member) const {
  const auto url = [&](size_t index) { return fmt::format("http://{}:{}", host_, 12380 + 10 * index); };
  std::vector<std::string> all;
  for (size_t index = 0; index < members_.size(); ++index) all.push_back(fmt::format("m{}={}", index, url(index)));
  return fmt::format(
      "--name m{0} --data-dir data/m{0} --initial-advertise-peer-urls {1} --initial-cluster {2} "
      "--initial-cluster-token {3}",
      member, url(member), fmt::join(all, ","), token_);
}

void Etcd::StartMember(size_t member) {
  const std::string command = fmt::format(
      "cd {0} && exec etcd {1} --listen-peer-urls http://{2}:{3} --listen-client-urls {4} "
      "--advertise-client-urls {4} {5} {6} 2>>log",
      folder_.string(), Membership(member), host_, 12380 + 10 * member, ClientUrl(member), timers_,
      tls_ ? "--cert-file server.pem --key-file server.key --trusted-ca-file ca.pem --client-cert-auth" : "");
  members_[member] = fork();
  if (members_[member] != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (has_one_core_) KeepOnlyLastCore();
  _exit(execl("/bin/sh", "sh", "-c", command.c_str(), nullptr));
}

void Etcd::Start() {
  for (size_t member = 0; member < members_.size(); ++member) StartMember(member);
  for (size_t member = 0; member < members_.size(); ++member) {
    const std::string tls = tls_ ? "--cacert ca.pem --cert client.pem --key client.key" : "";
    Run(fmt::format("for try in $(seq 200); do curl -sm 5 {} {}/version && exit; sleep 0.05; done; exit 1", tls,
                    ClientUrl(member)));
  }
}

void Etcd::Signal(size_t member, int signal) const { kill(members_.at(member), signal); }

uint64_t Etcd::CountLogins() const {
  uint64_t sum = 0;
  for (size_t member = 0; member < members_.size(); ++member) {
    Run(fmt::format("curl -s {}/metrics | grep '^grpc_server_started_total.*\"Authenticate\"' | cut -d' ' -f2 >logins",
                    ClientUrl(member)));
    uint64_t count = 0;
    if (!(std::ifstream(folder_ / "logins") >> count)) throw std::runtime_error("etcd does not count its logins");
    sum += count;
  }
  return sum;
}

size_t Etcd::Leader() const {
  Run(Etcdctl() + "endpoint status --cluster | grep '^[^,]*,[^,]*,[^,]*,[^,]*, true' | cut -d, -f1 >leader");
  std::string url;
  std::ifstream(folder_ / "leader") >> url;
  for (size_t member = 0; member < members_.size(); ++member) {
    if (ClientUrl(member) == url) return member;
  }
  throw std::runtime_error("etcd has no leader");
}

void Etcd::KillMember(size_t member) {
  if (members_[member] == 0) return;
  Signal(member, SIGKILL);
  waitpid(std::exchange(members_[member], 0), nullptr, 0);
}

void Etcd::Kill() {
  for (size_t member = 0; member < members_.size(); ++member) KillMember(member);
}

std::string Etcd::Etcdctl() const {
  return "etcdctl --endpoints " + ClientUrl(0) + (tls_ ? " --cacert ca.pem --cert client.pem --key client.key " : " ");
}

void Etcd::RestoreFromCopy() {
  Run(fmt::format("{0} snapshot save copy || {0} --user root:root snapshot save copy", Etcdctl()));
  Kill();
  Wipe();
  token_ += "-restored";
  for (size_t member = 0; member < members_.size(); ++member)
    Run("etcdctl snapshot restore copy " + Membership(member));
  Start();
}

Config Etcd::ConfigFor(const std::string& pair) const {
  Config config = Server::ConfigFor(pair);
  config.kind = Kind::kEtcd;
  for (size_t member = 0; member < members_.size(); ++member) config.endpoints.push_back(ClientUrl(member));
  if (tls_) {
    config.ca_file = folder_ / "ca.pem";
    config.certificate_file = folder_ / "client.pem";
    config.private_key_file = folder_ / "client.key";
  }
  return config;
}

absl::StatusOr<pair::Reading> TrySwap(Arbiter& arbiter, const pair::Reading& expected, const pair::Record& record) {
  return Await<pair::Reading>([&](Arbiter::Done done) { arbiter.Ask({0, expected, record}, std::move(done)); });
}

pair::Record RecordOfEpoch(uint32_t epoch) {
  return {epoch + uint64_t{100},
          ~uint64_t{1},
          {epoch},
          {0xfedcba98, {1}},
          {Side::kB, {~uint64_t{0}}},
          pair::Member{Side::kA, {7}},
          {uint64_t{1} << 63, 5},
          pair::Reason::kGaveWay};
}

}  // namespace hitless::host::arbiter

#include "host/config/certificates.h"

#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <map>
#include <memory>

#include "host/key.h"

namespace hitless::host {
namespace {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using PemFile = std::unique_ptr<BIO, decltype(&BIO_free)>;
using KeyDigest = std::array<unsigned char, EVP_MAX_MD_SIZE>;

// A daemon has nobody to ask.
int GiveNoPassphrase(char*, int, int, void*) { return -1; }

std::vector<Certificate> CertificatesIn(const std::filesystem::path& path) {
  std::vector<Certificate> certificates;
  const PemFile file(BIO_new_file(path.c_str(), "r"), BIO_free);
  while (X509* const next = file ? PEM_read_bio_X509_AUX(file.get(), nullptr, GiveNoPassphrase, nullptr) : nullptr) {
    certificates.emplace_back(next, X509_free);
  }
  ERR_clear_error();
  return certificates;
}

// OpenSSL passes over a certificate that was joined to another without care.
size_t CountBeginnings(const std::filesystem::path& path) {
  const std::string text = ReadSecret(path).value_or("");
  return std::vector<std::string>(absl::StrSplit(text, "-----BEGIN CERTIFICATE-----")).size() - 1;
}

// A certificate that never expires says 9999, which the clock cannot count to.
WallTime TimeOf(const ASN1_TIME* time) {
  constexpr time_t kLatest = std::chrono::duration_cast<std::chrono::seconds>(WallTime::duration::max()).count();
  tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return std::chrono::system_clock::from_time_t(std::clamp<time_t>(timegm(&parts), 0, kLatest));
}

// Any authority may be the one that the other end needs, so the first to expire counts, unless it has been renewed.
// One with another key is no renewal, since it does not vouch for what the former has signed. One that is not valid
// yet has only been added early.
Validity ValidityOf(const std::filesystem::path& file, const std::vector<Certificate>& certificates,
                    bool are_authorities) {
  std::vector<WallTime> from;
  std::map<std::pair<std::string, KeyDigest>, WallTime> until;  // by subject and key
  for (const Certificate& each : certificates) {
    std::array<char, 1024> subject{};
    X509_NAME_oneline(X509_get_subject_name(each.get()), subject.data(), subject.size());
    KeyDigest key{};
    X509_pubkey_digest(each.get(), EVP_sha256(), key.data(), nullptr);
    from.push_back(TimeOf(X509_get0_notBefore(each.get())));
    const WallTime end = TimeOf(X509_get0_notAfter(each.get()));
    WallTime& known = until.try_emplace({subject.data(), key}, end).first->second;
    known = are_authorities ? std::max(known, end) : std::min(known, end);
  }
  const auto first = std::ranges::min_element(until, {}, [](const auto& each) { return each.second; });
  return {file, are_authorities ? std::ranges::min(from) : std::ranges::max(from), first->second, first->first.first};
}

absl::Status Unusable(const std::filesystem::path& file, std::string_view why) {
  return absl::InvalidArgumentError(fmt::format("cannot use {}: {}", file.string(), why));
}

absl::Status TryOwn(const Certificates& files, X509* certificate, Certificates::Use use) {
  const bool serves = use == Certificates::Use::kServer;
  if (X509_check_purpose(certificate, serves ? X509_PURPOSE_SSL_SERVER : X509_PURPOSE_SSL_CLIENT, 0) != 1) {
    return Unusable(files.certificate_file, serves ? "its key usage rules out a TLS server; it needs serverAuth"
                                                   : "its key usage rules out a TLS client; it needs clientAuth");
  }
  const PemFile file(BIO_new_file(files.private_key_file.c_str(), "r"), BIO_free);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      file ? PEM_read_bio_PrivateKey(file.get(), nullptr, GiveNoPassphrase, nullptr) : nullptr, EVP_PKEY_free);
  const bool matches = key && X509_check_private_key(certificate, key.get()) == 1;
  ERR_clear_error();
  if (!key) return Unusable(files.private_key_file, "it must hold a private key in PEM, with no passphrase");
  if (!matches) return Unusable(files.private_key_file, "it is not the key of " + files.certificate_file.string());
  return absl::OkStatus();
}

}  // namespace

std::string DateText(WallTime time) {
  return fmt::format("{:%F %R} UTC", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

absl::Status Validity::At(WallTime now) const {
  if (now < from) return Unusable(file, "it is not valid before " + DateText(from) + "; is the clock right?");
  return now < until ? absl::OkStatus()
                     : Unusable(file, fmt::format("it expired at {} ({})", DateText(until), first_to_expire));
}

void Certificates::Inspect(Use use) {
  for (const std::filesystem::path* file : {&ca_file, &certificate_file, &private_key_file}) {
    if (file->empty()) continue;
    digest = Crc32c(Key::Read(*file).value_or(Key{}).Derive("digest").bytes, digest);
    if (file == &private_key_file) continue;
    const std::vector<Certificate> certificates = CertificatesIn(*file);
    if (certificates.empty()) {
      outcomes.push_back(Unusable(*file, "it holds no certificate in PEM, as plain text with LF or CRLF line ends"));
      continue;
    }
    validities.push_back(ValidityOf(*file, certificates, file == &ca_file));
    if (certificates.size() < CountBeginnings(*file)) {
      outcomes.push_back(Unusable(*file, "a certificate in it cannot be read; each must begin on a line of its own"));
    } else if (file == &certificate_file) {
      outcomes.push_back(TryOwn(*this, certificates.front().get(), use));
    }
  }
}

std::vector<absl::Status> Certificates::Try(WallTime now) const {
  std::vector<absl::Status> all = outcomes;
  for (const Validity& validity : validities) all.push_back(validity.At(now));
  return all;
}

}  // namespace hitless::host

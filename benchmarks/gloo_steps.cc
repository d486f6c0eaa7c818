// Gloo's ring on the steps of `driftsum bench --steps`, one rank a host, printing the same lines.
//
//   g++ -O2 -std=c++17 benchmarks/gloo_steps.cc -o gloo_steps -lgloo -pthread
//   ./gloo_steps RANK STEPS BYTES COMPUTE_MS HOST0 HOST1 ...

#include <gloo/allreduce.h>
#include <gloo/math.h>
#include <gloo/rendezvous/context.h>
#include <gloo/rendezvous/store.h>
#include <gloo/transport/tcp/device.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

using namespace std::chrono;

// Gloo's own stores need Redis or a shared file system. Here a rank sets its host's name
// ("rank_3") and then its addresses ("3"), and hands the addresses to whoever connects.
class AddressBook : public gloo::rendezvous::Store {
 public:
  explicit AddressBook(std::vector<std::string> hosts) : hosts_(std::move(hosts)) {}

  void set(const std::string& key, const std::vector<char>& value) override {
    if (!std::isdigit(key.at(0))) return;
    int listener = open(key, bind);
    if (listener < 0 || listen(listener, SOMAXCONN) != 0) throw std::runtime_error("can't listen");
    std::thread([=] {
      for (int peer; (peer = accept(listener, nullptr, nullptr)) >= 0; close(peer))
        send(peer, value.data(), value.size(), MSG_NOSIGNAL);
    }).detach();
  }

  std::vector<char> get(const std::string& key) override {
    if (!std::isdigit(key.at(0))) return {key.begin(), key.end()};  // No two ranks share a host.
    int peer;
    while ((peer = open(key, connect)) < 0) std::this_thread::sleep_for(100ms);
    std::vector<char> value(1 << 20);
    value.resize(std::max<ssize_t>(0, recv(peer, value.data(), value.size(), MSG_WAITALL)));
    close(peer);
    return value;
  }

  void wait(const std::vector<std::string>&) override {}

 private:
  int open(const std::string& rank, int (*attach)(int, const sockaddr*, socklen_t)) {
    addrinfo hints{0, AF_INET, SOCK_STREAM}, *found;
    if (getaddrinfo(hosts_.at(std::stoi(rank)).c_str(), "14599", &hints, &found) != 0)
      throw std::runtime_error("unknown host");
    int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    bool attached = attach(fd, found->ai_addr, found->ai_addrlen) == 0;
    freeaddrinfo(found);
    if (!attached) close(fd);
    return attached ? fd : -1;
  }

  std::vector<std::string> hosts_;
};

static double unix_time() {
  return duration<double>(system_clock::now().time_since_epoch()).count();
}

int main(int argc, char** argv) {
  if (argc < 7) return std::fputs("see the top of gloo_steps.cc for the arguments\n", stderr), 2;
  const int rank = std::stoi(argv[1]), steps = std::stoi(argv[2]), size = argc - 5;
  const milliseconds compute(std::stoi(argv[4]));
  std::vector<float> buffer(std::stoul(argv[3]) / sizeof(float));

  AddressBook book({argv + 5, argv + argc});
  auto device = gloo::transport::tcp::CreateDevice(argv[5 + rank]);
  auto context = std::make_shared<gloo::rendezvous::Context>(rank, size);
  context->setTimeout(10min);
  context->connectFullMesh(book, device);

  for (int step = 0; step < steps; step++) {
    const auto due = steady_clock::now() + compute;
    for (size_t at = 0; at < buffer.size(); at++) buffer[at] = (at + step) % 4093 + rank;
    std::this_thread::sleep_until(due);

    gloo::AllreduceOptions options(context);
    options.setOutput(buffer.data(), buffer.size());
    void (*add)(void*, const void*, const void*, size_t) = gloo::sum<float>;
    options.setReduceFunction(add);
    const double called = unix_time();
    gloo::allreduce(options);
    const double returned = unix_time();

    size_t wrong = 0;
    for (size_t at = 0; at < buffer.size(); at++)
      wrong += buffer[at] != (at + step) % 4093 * size + size * (size - 1) / 2;
    std::printf(
        R"({"rank":%d,"step":%d,"called":%.6f,"returned":%.6f,"included":true,"missing":[],)"
        R"("wrong":%zu})" "\n",
        rank, step, called, returned, wrong);
  }
  // Gloo treats a peer that hangs up as an error, even if the peer had finished.
  std::this_thread::sleep_for(2s);
}

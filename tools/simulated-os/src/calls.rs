//! The system calls that are simulated. A result is a count, or a negated error number.

use std::arch::asm;
use std::ffi::{CStr, c_int, c_long};
use std::slice::{from_raw_parts, from_raw_parts_mut};
use std::time::Duration;

use libc::*;
use rand::Rng;

use crate::descriptors::{self, FIRST_DESCRIPTOR};
use crate::disk;
use crate::kernel::{self, kernel, park, unpark};

pub type Arguments = [usize; 6];
pub type Outcome = Result<usize, c_int>;

/// The wall clock's time at the start, in January 2027.
pub const START_SINCE_1970: Duration = Duration::from_secs(1_800_000_000);
/// The monotonic clock's, which leaves room to subtract from it.
const START_SINCE_BOOT: Duration = Duration::from_secs(100_000);
/// What reading a clock takes, so that a loop that waits for a time comes to an end.
const CLOCK_READING: Duration = Duration::from_nanos(20);
/// A thread that yields this often without waiting is spinning, and lets the others run.
const MOST_SPINS: u32 = 32;
const SPINNING_PAUSE: Duration = Duration::from_micros(20);
/// Every machine has two cores.
const CORES_MASK: u8 = 0b11;

/// Makes a call of the real system.
pub unsafe fn real(number: c_long, [a, b, c, d, e, f]: Arguments) -> isize {
    let result;
    // SAFETY: the caller vouches for the arguments.
    unsafe {
        asm!(
            "syscall", inlateout("rax") number as isize => result,
            in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") f,
            lateout("rcx") _, lateout("r11") _, options(nostack),
        );
    }
    result
}

/// Carries out a call of a simulated thread. It is `None` if the real system is to do that.
pub unsafe fn simulate(number: c_long, arguments: Arguments) -> Option<isize> {
    // SAFETY: the caller vouches for the arguments, as for the real call.
    let outcome = unsafe {
        of_thread(number, arguments)
            .or_else(|| of_descriptor(number, arguments))
            .or_else(|| disk::simulate(number, arguments))?
    };
    Some(outcome.map_or_else(|error| -(error as isize), |count| count as isize))
}

fn read_clock(clock: c_int) -> Duration {
    kernel().now += CLOCK_READING;
    let (machine, now) = (kernel().own_machine(), kernel().now);
    match clock {
        CLOCK_REALTIME | CLOCK_REALTIME_COARSE => {
            START_SINCE_1970 + now + machine.wall_clock_lead - machine.wall_clock_lag
        }
        _ => START_SINCE_BOOT + now + machine.monotonic_clock_lead,
    }
}

fn span_of(time: &timespec) -> Duration {
    Duration::new(time.tv_sec.max(0) as u64, time.tv_nsec as u32)
}

pub fn time_until(clock: c_int, end: &timespec) -> Duration {
    span_of(end).saturating_sub(read_clock(clock))
}

/// Time, chance and waiting.
#[expect(non_upper_case_globals, reason = "these are the C library's names")]
unsafe fn of_thread(number: c_long, [a, b, c, d, ..]: Arguments) -> Option<Outcome> {
    // SAFETY: each arm takes the arguments as its system call defines them.
    unsafe {
        let time = |pointer: usize| &*(pointer as *const timespec);
        match number {
            SYS_futex => return Some(futex(a, b as c_int, c as u32, d as *const timespec)),
            SYS_clock_gettime => {
                let now = read_clock(a as c_int);
                let (tv_sec, tv_nsec) = (now.as_secs() as i64, now.subsec_nanos().into());
                *(b as *mut timespec) = timespec { tv_sec, tv_nsec };
            }
            // Every machine says that its clock is synchronised, whatever the real one is.
            SYS_adjtimex => (*(a as *mut timex)).maxerror = 0,
            SYS_gettimeofday => {
                let now = read_clock(CLOCK_REALTIME);
                let (tv_sec, tv_usec) = (now.as_secs() as i64, now.subsec_micros().into());
                *(a as *mut timeval) = timeval { tv_sec, tv_usec };
            }
            SYS_time => {
                let seconds = read_clock(CLOCK_REALTIME).as_secs() as usize;
                (a as *mut usize).as_mut().into_iter().for_each(|out| *out = seconds);
                return Some(Ok(seconds));
            }
            SYS_nanosleep => kernel::sleep(span_of(time(a))),
            SYS_clock_nanosleep if b as c_int == TIMER_ABSTIME => {
                kernel::sleep(time_until(a as c_int, time(c)))
            }
            SYS_clock_nanosleep => kernel::sleep(span_of(time(c))),
            SYS_sched_yield => {
                kernel().own_thread().spins += 1;
                if kernel().own_thread().spins >= MOST_SPINS {
                    kernel::sleep(SPINNING_PAUSE);
                }
            }
            SYS_getrandom => {
                if b > 0 {
                    kernel().random.fill_bytes(from_raw_parts_mut(a as *mut u8, b));
                }
                return Some(Ok(b));
            }
            SYS_getpid => return Some(Ok(1_000 + kernel().own_thread().process.0)),
            SYS_sched_getaffinity => *(c as *mut u8) = CORES_MASK,
            // Both would act on the one real thread.
            SYS_setpriority | SYS_sigaltstack => {}
            _ => return None,
        }
    }
    Some(Ok(0))
}

unsafe fn futex(address: usize, operation: c_int, value: u32, time: *const timespec) -> Outcome {
    let clock = match operation & FUTEX_CLOCK_REALTIME {
        0 => CLOCK_MONOTONIC,
        _ => CLOCK_REALTIME,
    };
    // SAFETY: a wait has a word to compare, and a time or null.
    unsafe {
        let timeout = match operation & FUTEX_CMD_MASK {
            FUTEX_WAKE | FUTEX_WAKE_BITSET => return Ok(unpark(address, value as usize)),
            FUTEX_WAIT => time.as_ref().map(span_of),
            FUTEX_WAIT_BITSET => time.as_ref().map(|end| time_until(clock, end)),
            other => panic!("the futex operation {other} is not simulated"),
        };
        if (address as *const u32).read_volatile() != value {
            return Err(EAGAIN);
        }
        if park(address, timeout) { Ok(0) } else { Err(ETIMEDOUT) }
    }
}

/// Sockets, `epoll` and `eventfd`. All of them are non-blocking, and only IPv4 has addresses.
#[expect(non_upper_case_globals, reason = "these are the C library's names")]
unsafe fn of_descriptor(number: c_long, [a, b, c, d, e, _]: Arguments) -> Option<Outcome> {
    let os = kernel();
    // SAFETY: each arm takes the arguments as its system call defines them.
    unsafe {
        match number {
            SYS_socket if a as c_int != AF_INET => return Some(Err(EAFNOSUPPORT)),
            SYS_socket => return Some(Ok(os.new_socket())),
            SYS_epoll_create1 => return Some(Ok(os.new_epoll())),
            SYS_eventfd2 => return Some(Ok(os.new_counter())),
            SYS_socketpair => {
                *(d as *mut [c_int; 2]) = os.new_socket_pair().map(|it| it as c_int);
                return Some(Ok(0));
            }
            _ if !takes_descriptor(number) || (a as c_int) < FIRST_DESCRIPTOR => return None,
            _ => {}
        }
        let Some(id) = os.descriptors.find(a as c_int) else { return Some(Err(EBADF)) };
        let port = || u16::from_be((*(b as *const sockaddr_in)).sin_port);
        let vectors = |first: *const iovec, count| from_raw_parts(first, count as c_int as usize);
        let gather = |vectors: &[iovec]| {
            let filled = vectors.iter().filter(|it| it.iov_len > 0);
            let slices = filled.map(|it| from_raw_parts(it.iov_base.cast::<u8>(), it.iov_len));
            slices.collect::<Vec<_>>()
        };
        Some(match number {
            SYS_read | SYS_recvfrom => {
                let peeks = d as c_int & MSG_PEEK != 0;
                os.read(id, from_raw_parts_mut(b as *mut u8, c), peeks)
            }
            SYS_readv => {
                let first = vectors(b as _, c).iter().find(|it| it.iov_len > 0)?;
                os.read(id, from_raw_parts_mut(first.iov_base.cast(), first.iov_len), false)
            }
            SYS_write | SYS_sendto => os.write(id, &[from_raw_parts(b as *const u8, c)]),
            SYS_writev => os.write(id, &gather(vectors(b as _, c))),
            SYS_sendmsg => {
                let msghdr { msg_iov, msg_iovlen, .. } = *(b as *const msghdr);
                os.write(id, &gather(vectors(msg_iov, msg_iovlen)))
            }
            SYS_epoll_wait => {
                let events = from_raw_parts_mut(b as *mut epoll_event, c as c_int as usize);
                let timeout = u64::try_from(d as c_int).ok().map(Duration::from_millis);
                Ok(descriptors::wait_for_events(id, events, timeout))
            }
            SYS_epoll_ctl => {
                let event = (d as *const epoll_event).as_ref().copied();
                os.watch(id, c as c_int, event.filter(|_| b as c_int != EPOLL_CTL_DEL))
            }
            SYS_close => os.close(a as c_int),
            SYS_fcntl if matches!(b as c_int, F_DUPFD | F_DUPFD_CLOEXEC) => Ok(os.duplicate(id)),
            SYS_fcntl if b as c_int == F_GETFL => Ok((O_RDWR | O_NONBLOCK) as usize),
            SYS_bind => os.bind(id, port()),
            SYS_listen => os.listen(id),
            SYS_connect => os.connect(id, port()),
            SYS_accept | SYS_accept4 => os.accept(id).map(|(descriptor, peer_port)| {
                write_address(b, c, peer_port);
                descriptor
            }),
            SYS_getsockname | SYS_getpeername => {
                os.port(id, number == SYS_getpeername).map(|port| write_address(b, c, port))
            }
            SYS_getsockopt if (b as c_int, c as c_int) == (IPPROTO_TCP, TCP_INFO) => {
                let words = std::slice::from_raw_parts_mut(
                    d as *mut u32,
                    *(e as *const socklen_t) as usize / 4,
                );
                os.describe_connection(id, words);
                Ok(0)
            }
            SYS_getsockopt => {
                let wants_error = (b as c_int, c as c_int) == (SOL_SOCKET, SO_ERROR);
                *(d as *mut c_int) = if wants_error { os.error_of(id) } else { 0 };
                Ok(0)
            }
            SYS_shutdown => os.shut_down(id),
            _ => Ok(0),
        })
    }
}

fn takes_descriptor(number: c_long) -> bool {
    let of_sockets = SYS_connect..=SYS_getsockopt;
    let of_any = [SYS_read, SYS_readv, SYS_write, SYS_writev, SYS_close, SYS_fcntl, SYS_ioctl];
    let others = [SYS_accept4, SYS_epoll_ctl, SYS_epoll_wait];
    of_sockets.contains(&number) || of_any.contains(&number) || others.contains(&number)
}

unsafe fn write_address(address: usize, length: usize, port: u16) -> usize {
    if address != 0 {
        let sin_addr = in_addr { s_addr: INADDR_LOOPBACK.to_be() };
        let (sin_family, sin_port) = (AF_INET as u16, port.to_be());
        // SAFETY: callers give room for an address of any family.
        unsafe {
            let whole = sockaddr_in { sin_family, sin_port, sin_addr, sin_zero: [0; 8] };
            (address as *mut sockaddr_in).write_unaligned(whole);
            *(length as *mut socklen_t) = size_of::<sockaddr_in>() as socklen_t;
        }
    }
    0
}

pub unsafe fn path_at<'a>(pointer: usize) -> &'a [u8] {
    // SAFETY: the caller vouches for the string.
    unsafe { CStr::from_ptr(pointer as _).to_bytes() }
}

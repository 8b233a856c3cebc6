// Package tcp sets options of TCP sockets.
package tcp
